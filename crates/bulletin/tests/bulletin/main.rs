//! The bulletin, tested from outside.

mod in_process;
