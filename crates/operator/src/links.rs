//! From what founders know, their links and their number of nodes, to the log's budget.

use federation::Params;

/// Entries may fill this much of a replica's link. The rest is for packet headers, certificates and votes.
const USABLE_PERCENT: u64 = 85;
/// Beside its share of the readers, a replica sends the log about this many times: as proposals, and to a replica that
/// catches up.
const COPIES_FOR_REPLICAS: u64 = 2;
/// However few the readers, the budget is at most one part in this many of the link. A full proposal then reaches the
/// other replicas well within a leader's timeout, and one address's ration is a small part of the link.
const LEAST_COPIES: u64 = 16;
/// That rule stops here. Below it a full proposal is mostly its one saved-up entry, and would hardly shrink.
const SMALL_BYTES_PER_S: u64 = 100_000;
/// A dealing has about this much for each member.
const DEALING_BYTES_PER_MEMBER: u64 = 80;
/// A deadline lets the dealings through on one part in this many of the log. Statements have half of it, a lying leader
/// can waste half of that, and lying members and reports can take most of the rest.
const ASSURED_PARTS: u64 = 24;

/// What the log has to cross.
#[derive(Clone, Copy, Debug)]
pub struct Links {
    /// The speed of the slowest node's link, each way.
    pub mbit: u32,
    /// The size of the largest committee.
    pub members: usize,
    /// The signers and gateways that follow the log.
    pub readers: usize,
    /// The replicas that serve them.
    pub replicas: usize,
}

impl Links {
    /// The parameters that suit these links, as `NAME=VALUE` settings for the founders' own to follow.
    pub fn settings(&self) -> [(String, String); 2] {
        let budget = self.log_bytes_per_s();
        let deadline_ms = least_phase_ms(self.members, budget).max(Params::default().phase_deadline_ms);
        [("log_bytes_per_s", budget), ("phase_deadline_ms", deadline_ms)]
            .map(|(name, value)| (name.to_owned(), value.to_string()))
    }

    /// What a replica can pass on to all its readers. On fast links processors are the limit, and the default stands for them.
    fn log_bytes_per_s(&self) -> u64 {
        let link_bytes_per_s = u64::from(self.mbit) * 1_000_000 / 8 * USABLE_PERCENT / 100;
        let copies = self.readers.div_ceil(self.replicas.max(1)) as u64 + COPIES_FOR_REPLICAS;
        let for_proposals = (link_bytes_per_s / LEAST_COPIES).max(SMALL_BYTES_PER_S);
        // Signers ask for few polls. Where answers would take over half of a link, they come less often.
        let pollers = self.readers.saturating_sub(self.members).max(1).div_ceil(self.replicas.max(1));
        let for_polls = (follower::poll_bytes_per_s(self.members) * pollers as u64).min(link_bytes_per_s / 2);
        ((link_bytes_per_s - for_polls) / copies).min(for_proposals).min(Params::default().log_bytes_per_s)
    }
}

/// How long all dealings can take to enter a log with this budget, while everyone else takes all that they can.
pub(crate) fn least_phase_ms(members: usize, log_bytes_per_s: u64) -> u64 {
    let dealings_bytes = DEALING_BYTES_PER_MEMBER * (members as u64).pow(2);
    dealings_bytes * ASSURED_PARTS * 1_000 / log_bytes_per_s.max(1)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thin_link_gets_a_smaller_budget_and_a_longer_deadline() {
        let derive =
            |mbit| Links { mbit, members: 64, readers: 68, replicas: 4 }.settings().map(|(_, value)| value);
        assert_eq!(derive(20), ["93517", "84095"]);
        assert_eq!(derive(100), ["540886", "14539"]);
        assert_eq!(derive(10_000), ["8000000", "10000"]);
    }

    #[test]
    fn few_readers_do_not_earn_a_budget_whose_blocks_would_time_out() {
        let budget = |mbit| Links { mbit, members: 7, readers: 12, replicas: 4 }.log_bytes_per_s();
        assert_eq!([budget(100), budget(5)], [664_062, 91_018]);
    }
}
