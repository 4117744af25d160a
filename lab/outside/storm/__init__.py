"""The profiles in which each node has an address of its own, behind a firewall. Their checks bear the ids of PROMISES.md."""
