"""Checks that restate today's planner, and so change with it.

They show that docs/protocol.md describes the code. They promise users nothing, and no check of a promise may use them.
"""
