//! What a run prints as it goes.

/// How much of a run is printed as it happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Trace {
    /// Nothing.
    Off,
    /// Faults, the state machine's events and the ledger's verdicts.
    Events,
    /// Also what signers post, and say to one another.
    Messages,
}

/// Prints no more of a value than fits a line.
pub(crate) struct Brief<'a, T>(pub &'a T);

impl<T: std::fmt::Debug> std::fmt::Display for Brief<'_, T> {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:.220}", format!("{:?}", self.0))
    }
}
