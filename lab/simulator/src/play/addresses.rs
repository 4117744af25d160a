//! Depositors open numbered addresses and pay each at once. Some pay what only looks like one, and some withdraw to one.

use bitcoin::TxOut;
use federation::{
    AddressNumber, Amount, Key, Request, RequestId, State, Timestamp, addresses::opening_script,
    settlement::Memo,
};
use harness::history::key_at;
use rand::Rng;

use crate::world::World;

impl World {
    /// Asks for an address, which [`Self::pay_new_addresses`] will pay.
    pub fn open_address(&mut self, state: &State, owner: Key, amount: Amount, stale: bool) {
        let payer = self.people.opener();
        let request = Request {
            account: payer.public().into(),
            id: RequestId::new(Timestamp(self.unix_us() / 1_000), self.rng.r#gen()),
            amount: Amount::ZERO,
            max_fee: Some(Amount::ONE_BTC),
            script: opening_script(&owner),
            terms: None,
        };
        let entry = request.seal(&payer.sign(&request.message(state.id()).0));
        self.people.openings.push((request.clone(), amount, stale));
        self.people.undecided.insert(request.id, (request, entry.clone(), self.now));
        self.send_request(entry);
    }

    pub fn pay_new_addresses(&mut self, state: &State) {
        let decided = self.people.openings.extract_if(.., |(request, ..)| state.is_decided(request));
        for (request, value, stale) in Vec::from_iter(decided) {
            let is_its = |number: &u32| state.owner_of(AddressNumber(*number)) == request.opens();
            let Some(number) = (1..=state.opened_addresses()).rfind(is_its).map(i64::from) else { continue };
            let key = self.key_to_pay(state, stale);
            let to = |number| TxOut { value, script_pubkey: key_at(&key, number).script() };
            let unopened = i64::from(state.opened_addresses()) + self.rng.gen_range(1..4);
            let memo = TxOut { value: Amount::ZERO, script_pubkey: Memo::Account(request.account).script() };
            let mut outputs = vec![to(-number), to(unopened), to(0), to(number), memo];
            outputs.retain(|_| self.rng.gen_ratio(1, 4));
            outputs.insert(self.rng.gen_range(0..=outputs.len()), to(number));
            self.pay(outputs);
            self.people.last_order_tip = self.chain.tip().height;
        }
    }

    /// Sends one withdrawal in eight to an opened address, so that it returns as a deposit.
    pub fn withdraw_to_an_address(&mut self, request: Request, state: &State) -> Request {
        if state.opened_addresses() == 0 || !self.rng.gen_ratio(1, 8) {
            return request;
        }
        let (number, stale) = (self.rng.gen_range(1..=state.opened_addresses()), self.rng.gen_ratio(1, 3));
        Request { script: key_at(&self.key_to_pay(state, stale), number.into()).script(), ..request }
    }
}
