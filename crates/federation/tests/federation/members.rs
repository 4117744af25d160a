//! What ideal members and custodians say.

use std::sync::Arc;

use bitcoin::Transaction;
use bitcoin::{ScriptBuf, secp256k1::schnorr::Signature};
use federation::{
    Card, Committee, Digest, Height, Key, MemberIndex, MemberSet, Planned, Statement,
    ceremony::{Ceremony, Findings, Phase},
    governance::{Action, Motion},
    settlement::{Chunk, MAX_REPORT_BLOCKS, Observation, Report, Sighting, Summary, scan},
    vault::Flight,
};
use rand_chacha::ChaCha20Rng;
use threshold::{
    Secret,
    keygen::{Complaint, Dealing, Escrow, GroupKey, Share},
    signing::{self, Session},
};

use crate::world::World;

#[derive(Clone)]
pub struct Member {
    pub card: Card,
    pub identity: Arc<Secret>,
    pub encryption: Arc<Secret>,
    pub custodian: Arc<Secret>,
    /// A member that is down says nothing.
    pub up: bool,
}

impl Member {
    pub fn new(index: usize, rng: &mut ChaCha20Rng) -> Self {
        let [identity, encryption, custodian] = [(); 3].map(|()| Arc::new(Secret::generate(rng)));
        let card = Card::new(&format!("s{index}"), "host:1", &identity, &encryption, &custodian);
        Self { card, identity, encryption, custodian, up: true }
    }
}

fn sign(
    key: &GroupKey,
    shares: &[(MemberIndex, Share)],
    messages: &[impl Into<signing::Message> + Copy],
    rng: &mut ChaCha20Rng,
) -> Vec<Signature> {
    let (secret, public): (Vec<_>, Vec<_>) =
        shares.iter().map(|_| signing::nonces(messages.len(), rng)).unzip();
    let public = shares.iter().map(|(seat, _)| *seat).zip(public).collect();
    let mut session = Session::start(key, messages.to_vec(), public).unwrap();
    for ((seat, share), nonces) in shares.iter().zip(secret) {
        let answer = signing::sign(share, key, session.request(), messages, nonces);
        session.receive(*seat, answer.unwrap()).unwrap();
    }
    session.finish().unwrap()
}

impl World {
    pub fn say(&mut self, member: usize, statement: Statement) {
        self.outbox.push(statement.seal(&self.state, &self.members[member].identity));
    }

    /// These members vote to pause, or withdraw their votes.
    pub fn vote_to_pause(&mut self, members: impl IntoIterator<Item = usize>, pause: bool) {
        for member in members {
            self.say(member, Statement::Pause { position: self.state.position(), pause });
        }
        self.step();
    }

    pub fn custodian_says(&mut self, member: usize, statement: Statement) {
        self.outbox.push(statement.seal(&self.state, &self.members[member].custodian));
    }

    pub fn ceremony(&self) -> Arc<Ceremony> {
        Arc::clone(
            self.state
                .running_bequest()
                .filter(|_| self.is_bequeathing)
                .unwrap_or(self.state.newest_ceremony()),
        )
    }

    /// The members of `committee` that are up: their seats, and their places in `members`.
    pub fn seats(&self, committee: &Committee) -> Vec<(MemberIndex, usize)> {
        let seat =
            |(index, member): (usize, &Member)| Some((committee.member(&member.card.identity)?, index));
        self.members.iter().enumerate().filter(|(_, member)| member.up).filter_map(seat).collect()
    }

    pub fn motion(&self, action: Action) -> Motion {
        Motion { ceremony: self.ceremony().id, expires: self.now + 600_000, action }
    }

    pub fn rotation(&self, members: impl IntoIterator<Item = usize>) -> Action {
        self.rotation_needing(members, None)
    }

    pub fn rotation_needing(
        &self,
        members: impl IntoIterator<Item = usize>,
        min_ready: Option<u16>,
    ) -> Action {
        let cards = members.into_iter().map(|index| self.members[index].card.clone()).collect();
        let committee = Arc::new(Committee::new(cards, None, min_ready));
        Action::Rotate { parent: self.state.active().unwrap().epoch, committee }
    }

    /// A threshold of custodians votes for it.
    pub fn vote(&mut self, action: Action) {
        let (motion, committee) = (self.motion(action), Arc::clone(&self.state.active().unwrap().committee));
        let voters =
            (0..self.members.len()).filter(|i| committee.member(&self.members[*i].card.identity).is_some());
        for voter in voters.take(committee.threshold()).collect::<Vec<_>>() {
            self.custodian_says(voter, Statement::Propose(motion.clone()));
        }
        self.step();
    }

    /// Members 0 to `size` are dealing. A member's seat is its index. At 16, t is 11.
    pub fn rotating_to(size: usize) -> Self {
        Self::rotating_to_needing(size, None)
    }

    /// The same with this `min_ready`.
    pub fn rotating_to_needing(size: usize, min_ready: Option<u16>) -> Self {
        let mut world = Self::small();
        for index in world.members.len()..size {
            let member = Member::new(index, &mut world.rng);
            world.members.push(member);
        }
        world.vote(world.rotation_needing(0..size, min_ready));
        world
    }

    pub fn rotate(&mut self, members: impl IntoIterator<Item = usize>) {
        self.vote(self.rotation(members));
        self.finish_ceremony();
    }

    pub fn finish_ceremony(&mut self) {
        let id = self.ceremony().id;
        while self.state.ceremony(id).unwrap().is_running() {
            self.play_phase();
        }
    }

    /// Every member that is up does its part of the current phase. If that does not end it, the deadline does.
    pub fn play_phase(&mut self) {
        let ceremony = self.ceremony();
        if matches!(ceremony.phase, Phase::Escrow { .. }) {
            return self.play_escrows();
        }
        for (seat, member) in
            self.seats(&ceremony.committee).into_iter().filter(|(seat, _)| ceremony.awaits(*seat))
        {
            match ceremony.phase {
                Phase::Dealing { .. } => self.deal(seat, member),
                Phase::Verdicts { .. } => self.give_verdict(seat, member),
                _ => self.prove(seat, member),
            }
        }
        if matches!(ceremony.phase, Phase::Proving { .. }) {
            self.prove_key();
        }
        let phase = std::mem::discriminant(&ceremony.phase);
        self.step();
        while std::mem::discriminant(&self.state.ceremony(ceremony.id).unwrap().phase) == phase {
            self.step_by(250);
        }
    }

    /// Members that are up make up for whatever the ceremony lacks of them, until it goes on or aborts.
    fn play_escrows(&mut self) {
        while let ceremony = self.ceremony()
            && matches!(ceremony.phase, Phase::Escrow { .. })
        {
            let valid =
                ceremony.escrows.keys().copied().filter(|dealer| ceremony.is_escrow_valid(*dealer)).collect();
            for (seat, member) in
                self.seats(&ceremony.committee).into_iter().filter(|it| ceremony.awaits(it.0))
            {
                if ceremony.takes_dealing(seat) {
                    self.deal(seat, member);
                } else if ceremony.lacks_escrow(seat)
                    && ceremony.unconfirmed(seat).len() <= ceremony.committee.max_faulty()
                {
                    self.escrow(seat, member);
                }
                self.give_verdict(seat, member);
                self.vouch(member, valid);
            }
            if self.outbox.is_empty() {
                self.step_by(250)
            } else {
                self.step()
            };
            // Nobody has anything new to say until something happens.
            while Arc::ptr_eq(&ceremony, &self.ceremony()) {
                self.step_by(250);
            }
        }
    }

    pub fn escrow(&mut self, seat: MemberIndex, member: usize) {
        let (ceremony, secret) = (self.ceremony(), &self.members[member].encryption);
        let (dealing, members) = (&ceremony.dealings[&seat], ceremony.unconfirmed(seat));
        if let Some(escrow) = Escrow::new(&ceremony.context, dealing, members, secret, &mut self.rng) {
            self.say(member, Statement::Escrow { ceremony: ceremony.id, escrow: escrow.to_bytes() });
        }
    }

    /// The member says that these dealers' escrows are valid, and that all others on the log are not.
    pub fn vouch(&mut self, member: usize, valid_escrows: MemberSet) {
        let invalid_escrows =
            self.ceremony().escrows.keys().copied().filter(|it| !valid_escrows.contains(*it)).collect();
        self.say_verdict(
            member,
            Findings { valid_escrows, invalid_escrows, ..Findings::default() },
            Vec::new(),
        );
    }

    /// Like a replica, this drops a verdict that says nothing new.
    pub fn say_verdict(&mut self, member: usize, findings: Findings, complaints: Vec<Complaint>) {
        let ceremony = self.ceremony();
        let seat = ceremony.committee.member(&self.members[member].card.identity);
        if seat.is_none_or(|seat| ceremony.takes_verdict(seat, findings, &complaints)) {
            self.say(member, Statement::Verdict { ceremony: ceremony.id, findings, complaints });
        }
    }

    pub fn deal(&mut self, seat: MemberIndex, member: usize) {
        let ceremony = self.ceremony();
        let dealing = Dealing::deal(&ceremony.context, seat, &self.members[member].encryption, &mut self.rng)
            .to_bytes();
        self.say(member, Statement::Dealing { ceremony: ceremony.id, dealing });
    }

    pub fn give_verdict(&mut self, seat: MemberIndex, member: usize) {
        let (ceremony, secret) = (self.ceremony(), &self.members[member].encryption);
        let inspect =
            |dealing: &Dealing| dealing.inspect(&ceremony.context, seat, secret, &mut self.rng).err();
        let complaints = ceremony.counted().into_iter().filter_map(inspect).collect();
        let good = ceremony.counted().into_iter().filter(|dealing| dealing.is_good_for(seat, secret));
        let findings = Findings { good_shares: good.map(Dealing::dealer).collect(), ..Findings::default() };
        self.say_verdict(member, findings, complaints);
    }

    fn share(&self, seat: MemberIndex, member: usize) -> Share {
        self.ceremony().share(seat, &self.members[member].encryption).unwrap()
    }

    pub fn prove(&mut self, seat: MemberIndex, member: usize) {
        let (ceremony, observation) = (self.ceremony(), self.observation());
        let proof =
            self.share(seat, member).prove(ceremony.key().unwrap(), &observation.to_bytes(), &mut self.rng);
        self.say(member, Statement::ShareProof { ceremony: ceremony.id, observation, proof });
    }

    pub fn prove_key(&mut self) {
        let ceremony = self.ceremony();
        if let Some(signature) = self.sign_together(ceremony.key().unwrap().proving_message()) {
            let poster = self.seats(&ceremony.committee)[0].1;
            self.say(poster, Statement::KeyProof { ceremony: ceremony.id, signature });
        }
    }

    pub fn sign_together(&mut self, message: [u8; 32]) -> Option<Signature> {
        let ceremony = self.ceremony();
        let (key, seats) = (ceremony.key().unwrap(), self.seats(&ceremony.committee));
        let seats = seats.get(..ceremony.committee.threshold())?;
        let shares: Vec<_> = seats.iter().map(|&(seat, member)| (seat, self.share(seat, member))).collect();
        Some(sign(key, &shares, &[message], &mut self.rng)[0])
    }

    /// A transaction's signatures, if a threshold of its epoch's members still have their keys.
    pub fn signatures(&mut self, planned: &Planned) -> Option<Vec<Signature>> {
        let ceremony = self.state.sharing(planned.signer);
        let threshold = ceremony.committee.threshold();
        let shares = self.shares.entry(ceremony.id).or_insert_with(|| {
            let share = |member: &Member| {
                let seat = ceremony.committee.member(&member.card.identity)?;
                Some((seat, ceremony.share(seat, &member.encryption).ok()?))
            };
            Arc::new(self.members.iter().filter_map(share).take(threshold).collect())
        });
        let (messages, mut rng) = (planned.messages(0..planned.inputs.len()), self.rng.clone());
        (shares.len() == threshold).then(|| sign(ceremony.key().unwrap(), shares, &messages, &mut rng))
    }

    /// Puts the signatures of every payout that can be signed in the next block.
    pub fn post_signatures(&mut self) {
        let is_serving = |member: &Member| member.up && self.state.is_serving(&member.card.identity);
        let Some(poster) = self.members.iter().position(is_serving).filter(|_| self.publishes) else {
            return;
        };
        let payouts = self.state.vault().unsigned_payouts().map(|flight| Arc::clone(&flight.planned));
        for planned in payouts.take_while(|it| self.signs(it.signer)).collect::<Vec<_>>() {
            if let Some(signatures) = self.signatures(&planned) {
                let signed =
                    Statement::Signed { number: planned.number, signatures, timing: Default::default() };
                self.outbox.insert(0, signed.seal(&self.state, &self.members[poster].identity));
            }
        }
    }

    /// The address that the running ceremony will have if nobody complains. Anyone can work it out.
    pub fn foreseen_address(&self) -> Option<ScriptBuf> {
        let ceremony = self.state.running_ceremony()?;
        let key = GroupKey::derive(&ceremony.context, &ceremony.counted()).ok()?;
        Some(Key::from(key.output_key()).script())
    }

    pub fn observation(&self) -> Observation {
        Observation { tip: self.tip(), fee_rate: Some(self.market) }
    }

    fn scan(&self, height: Height) -> (Summary, Vec<Chunk>) {
        scan(&self.chain[height.0 as usize - 1], height, &self.state.watchlist(self.state.watched_at(height)))
    }

    fn unsettled_chunks(&self) -> Vec<Chunk> {
        let heights = (self.state.settled_height().0 + 1..=self.tip().0).take(2 * MAX_REPORT_BLOCKS);
        // Scanning is slow, and few tests pay any other address than a key's own.
        let own = Vec::from_iter(self.state.epochs().map(|it| it.group_key.script()));
        let may_be_numbered = |height: &u64| {
            let mut outputs = self.chain[*height as usize - 1].txdata.iter().flat_map(|tx| &tx.output);
            outputs.any(|it| it.script_pubkey.is_p2tr() && !own.contains(&it.script_pubkey))
        };
        heights.filter(may_be_numbered).flat_map(|height| self.scan(Height(height)).1).collect()
    }

    fn sight(&self, flight: &Flight) -> Sighting {
        let planned = &flight.planned;
        let is_it = |tx: &Transaction| tx.input[0].previous_output == planned.inputs[0].outpoint;
        if self
            .chain
            .iter()
            .skip(self.state.settled_height().0 as usize)
            .any(|block| block.txdata.iter().any(is_it))
        {
            Sighting::Mined
        } else if self.signs(planned.signer) && self.mempool.iter().any(|(tx, ..)| is_it(tx)) {
            Sighting::Pooled
        } else {
            Sighting::Missing
        }
    }

    pub fn honest_report(&self) -> Report {
        let state = &self.state;
        let deep = (self.tip().0 + 1).saturating_sub(state.params().confirmation_depth);
        let heights = (state.agreed_height().0 + 1..=deep).take(MAX_REPORT_BLOCKS);
        let ours = self
            .chain
            .get((state.agreed_height().0 as usize).wrapping_sub(1))
            .map(|block| block.block_hash());
        let unsigned = state
            .vault()
            .flights()
            .find(|f| f.holds_back_payouts() && self.unsigned.contains(&f.planned.signer));
        Report {
            position: state.position(),
            observation: self.observation(),
            relayed: unsigned.map_or(state.vault().next_number(), |flight| flight.planned.number),
            stuck: state.stuck_flights(&self.observation(), |flight| self.sight(flight)),
            watched: state.watched(),
            epochs: state.epoch_count(),
            blocks: heights.map(|height| self.scan(Height(height)).0).collect(),
            lost: state.agreed_hash().filter(|agreed| ours.is_some_and(|ours| ours != *agreed)),
            attestation: state.attestation(),
            sheet: state.wanted_sheet(),
            unable: state.names_for(self.unsettled_chunks().iter().flat_map(|chunk| &chunk.outputs)),
            replacement: None,
        }
    }

    /// Puts every member's report in the next block.
    pub fn post_reports(&mut self) {
        self.post_as_everyone(&self.honest_report());
    }

    /// The members' nodes have every block, and they have read none.
    pub fn report_only_the_tip(&mut self) {
        self.post_as_everyone(&Report { blocks: Vec::new(), unable: Vec::new(), ..self.honest_report() });
        self.step();
    }

    pub fn post_as_everyone(&mut self, report: &Report) {
        for member in 0..self.members.len() {
            if self.members[member].up && self.state.is_serving(&self.members[member].card.identity) {
                self.say(member, Statement::Report(report.clone()));
            }
        }
    }

    pub fn post_chunks(&mut self) {
        let find = |(block, digest): (&Summary, &Digest)| {
            self.scan(block.height).1.into_iter().find(|chunk| chunk.digest() == *digest)
        };
        let mined = self.state.wanted_chunks().filter(|(block, _)| block.height <= self.tip());
        for chunk in mined.filter_map(find).collect::<Vec<_>>() {
            self.say(0, Statement::Chunk(chunk));
        }
    }

    /// The custodians vote to resume, and the members end the halt by agreeing on one block and no more.
    pub fn resume(&mut self, height: Height) {
        assert!(self.state.awaits_resume());
        self.vote(Action::Resume { height });
        let mut report = self.honest_report();
        report.blocks.truncate(1);
        self.post_as_everyone(&report);
        self.step();
        assert!(!self.state.is_halted());
    }

    /// One round of reports, and of the chunks that they call for.
    pub fn report(&mut self) {
        self.post_reports();
        self.step();
        self.post_chunks();
        self.step();
    }
}
