//! Whether transactions may enter the mempool. The checks come in Core's order, so that a transaction with
//! several faults is refused for the same one.

use std::collections::BTreeSet;
use std::sync::Arc;

use bitcoin::{Amount, Txid};

use super::coins;
use super::mempool::Update;
use super::policy::{MAX_REPLACED_CLUSTERS, check_witnesses, is_unspendable};
use super::rejection::{require, require_fee};
use super::view::View;
use super::{Block, Entry, Ledger, Rate, Rejection, Tx, cluster, consensus, script, truc};

/// A sender's own limits against mistakes: Core's `maxfeerate` and `maxburnamount`. The default has none.
#[derive(Clone, Copy, Debug, Default)]
pub struct Guards {
    /// The most that a transaction may pay.
    pub max_rate: Option<Rate>,
    /// The most that an unspendable output may hold.
    pub max_burn: Option<Amount>,
}

impl Guards {
    fn check(&self, entry: &Entry) -> Result<(), Rejection> {
        let burnt = entry.tx.output.iter().filter(|output| is_unspendable(&output.script_pubkey));
        if self.max_burn.is_some_and(|max| burnt.into_iter().any(|output| output.value > max)) {
            return Err(Rejection::MaxBurn);
        }
        match self.max_rate {
            Some(max) if entry.fee > max.fee(entry.tx.vbytes) => Err(Rejection::MaxFee),
            _ => Ok(()),
        }
    }
}

/// How transactions come to the mempool.
#[derive(Clone, Copy)]
pub(super) enum Route {
    /// From a client. They pay their fees together, and a lone one may replace others.
    Submitted(Guards),
    /// From a disconnected block or from the mempool itself. They have paid once, replace nothing, and need not
    /// keep version 3's limits.
    Returning,
}

impl Ledger {
    /// Takes all of `group` or none, and returns what it replaced.
    pub(super) fn admit(
        &mut self,
        group: &[Arc<Tx>],
        route: Route,
        now_us: u64,
    ) -> Result<BTreeSet<Txid>, Rejection> {
        let update = self.judge(group, route, now_us)?;
        let replaced = update.removed.clone();
        self.mempool.commit(update);
        self.mempool.trim();
        require(group.iter().all(|tx| self.mempool.get(tx.txid).is_some()), "mempool full")?;
        Ok(replaced)
    }

    /// What admitting `group` would change. Its transactions come parents first, and share no coin.
    pub(super) fn judge(&self, group: &[Arc<Tx>], route: Route, now_us: u64) -> Result<Update, Rejection> {
        let mut view = View::new(&self.chain, Some(&self.mempool));
        let (mut entries, mut spent) = (Vec::new(), Vec::new());
        for (tx, arrival) in group.iter().zip(self.mempool.next_arrival()..) {
            self.check_alone(tx)?;
            let coins = view.spent_by(tx)?;
            require(consensus::is_old_enough(tx, &coins, &self.chain), "non-BIP68-final")?;
            let fee = consensus::fee(tx, &coins, &self.chain)?;
            check_witnesses(tx, &coins)?;
            entries.push(Arc::new(Entry {
                tx: tx.clone(),
                fee,
                unix_us: now_us,
                height: self.chain.height(),
                arrival,
            }));
            spent.push(coins);
            view.add(tx);
        }

        let mut conflicts: BTreeSet<_> = group.iter().flat_map(|tx| self.mempool.conflicts(tx)).collect();
        if let Route::Submitted(_) = route {
            self.check_fee(
                entries.iter().map(|entry| entry.fee).sum(),
                group.iter().map(|tx| tx.vbytes).sum(),
            )?;
            for (place, tx) in group.iter().enumerate() {
                conflicts.extend(truc::check(tx, &group[..place], &self.mempool)?);
            }
        }
        let update = match (route, &entries[..]) {
            _ if conflicts.is_empty() => self.mempool.prepare(entries, conflicts)?,
            (Route::Submitted(_), [lone]) => self.judge_replacement(lone, conflicts)?,
            _ => return Err(Rejection::Rule("bip125-replacement-disallowed")),
        };

        for (entry, coins) in update.added.iter().zip(spent) {
            script::verify(&entry.tx, || coins::outputs(&coins))?;
            if let Route::Submitted(guards) = route {
                guards.check(entry)?;
            }
        }
        Ok(update)
    }

    fn check_alone(&self, tx: &Tx) -> Result<(), Rejection> {
        if self.chain.has_coin_of(tx) {
            return Err(Rejection::AlreadyMined);
        }
        tx.well_formed.clone()?;
        tx.standard.clone()?;
        require(consensus::is_final(tx, &self.chain), "non-final")?;
        match self.mempool.get(tx.txid) {
            Some(entry) if entry.tx.wtxid == tx.wtxid => Err(Rejection::Rule("txn-already-in-mempool")),
            Some(_) => Err(Rejection::Rule("txn-same-nonwitness-data-in-mempool")),
            None => Ok(()),
        }
    }

    pub(super) fn check_fee(&self, fee: u64, vbytes: u64) -> Result<(), Rejection> {
        require_fee(fee, Rate::MIN_RELAY.fee(vbytes), "min relay fee not met")?;
        require_fee(fee, self.mempool.min_rate().fee(vbytes), "mempool min fee not met")
    }

    /// Any transaction can be replaced, by one that pays for all that it pushes out and that a miner prefers.
    fn judge_replacement(&self, entry: &Arc<Entry>, conflicts: BTreeSet<Txid>) -> Result<Update, Rejection> {
        let clusters = conflicts.iter().filter_map(|&txid| self.mempool.cluster_of(txid));
        let ranks: BTreeSet<_> = clusters.map(|cluster| cluster.rank()).collect();
        require(ranks.len() <= MAX_REPLACED_CLUSTERS, "too many potential replacements")?;

        let rate = |entry: &Entry| Rate::of(entry.fee, entry.tx.vbytes);
        let best_rival = conflicts.iter().filter_map(|&txid| Some(rate(self.mempool.get(txid)?))).max();
        let replaced = self.mempool.with_descendants(conflicts);
        let lost = replaced.iter().filter_map(|&txid| self.mempool.get(txid)).map(|entry| entry.fee);
        let needed = lost.fold(Rate::MIN_RELAY.fee(entry.tx.vbytes), u64::saturating_add);
        require_fee(entry.fee, needed, "insufficient fee")?;
        require(
            !entry.tx.parents.iter().any(|parent| replaced.contains(parent)),
            "bad-txns-spends-conflicting-tx",
        )?;

        let update = self.mempool.prepare(vec![entry.clone()], replaced)?;
        require(cluster::improves(&update.old_clusters, &update.new_clusters), "replacement-failed")?;
        // Core 31 has dropped this rule, but nodes and miners of versions 28 to 30 keep it.
        require(Some(rate(entry)) > best_rival, "insufficient fee")?;
        Ok(update)
    }

    /// After a reorganisation, offers an empty mempool the disconnected transactions and then its own. Whatever
    /// is now mined, in conflict, immature, orphaned or over a limit stays out.
    pub(super) fn readmit(&mut self, disconnected: &[Arc<Block>], now_us: u64) {
        let waiting = self.mempool.drain();
        let returned = disconnected.iter().flat_map(|block| &block.transactions).map(|tx| (tx, now_us));
        for (tx, unix_us) in returned.chain(waiting.iter().map(|entry| (&entry.tx, entry.unix_us))) {
            let _stays_out = self.admit(std::slice::from_ref(tx), Route::Returning, unix_us);
        }
    }
}
