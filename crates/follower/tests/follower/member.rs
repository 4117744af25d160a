//! A committee of one, which is enough to found a federation and to hand it over.

use std::sync::Arc;

use federation::{
    Card, Committee, FeeRate, Height, MemberIndex, Statement,
    ceremony::{Ceremony, Findings, Phase},
    settlement::Observation,
    transaction::Planned,
};
use rand::thread_rng;
use threshold::{
    Secret,
    keygen::{Dealing, Share},
    signing::{self, Session},
};

pub struct Member {
    pub identity: Arc<Secret>,
    pub custodian: Secret,
    pub committee: Committee,
    encryption: Secret,
}

impl Member {
    pub fn new(name: &str) -> Self {
        let [identity, encryption, custodian] = [(); 3].map(|()| Secret::generate(&mut thread_rng()));
        let card = Card::new(name, "host:1", &identity, &encryption, &custodian);
        Self {
            identity: Arc::new(identity),
            custodian,
            committee: Committee::new(vec![card], None, None),
            encryption,
        }
    }

    /// Signs for a transaction alone, with the key that this ceremony was proving.
    pub fn sign(&self, proving: &Ceremony, planned: &Planned) -> Statement {
        let Phase::Proving { key, .. } = &proving.phase else { panic!("it has no key") };
        let (seat, messages) = (MemberIndex(0), planned.sighashes(0..planned.inputs.len()));
        let share = Share::derive(&proving.context, &proving.counted(), seat, &self.encryption).unwrap();
        let (secret, public) = signing::nonces(messages.len(), &mut thread_rng());
        let mut session =
            Session::start(key, messages.clone(), [(seat, public)].into_iter().collect()).unwrap();
        let answer = signing::sign(&share, key, session.request(), &messages, secret).unwrap();
        session.receive(seat, answer).unwrap();
        Statement::Signed {
            number: planned.number,
            signatures: session.finish().unwrap(),
            timing: Default::default(),
        }
    }

    /// What ends the ceremony's current phase.
    pub fn statements(&self, ceremony: &Ceremony) -> Vec<Statement> {
        Self::together(&[self], ceremony).into_iter().map(|(_, statement)| statement).collect()
    }

    /// The same for a committee of all these, in their order. Each statement comes with its author.
    pub fn together<'a>(members: &[&'a Self], ceremony: &Ceremony) -> Vec<(&'a Self, Statement)> {
        let (id, rng) = (ceremony.id, &mut thread_rng());
        let seats: Vec<_> = (0..).map(MemberIndex).zip(members.iter().copied()).collect();
        let Phase::Proving { key, .. } = &ceremony.phase else {
            let say = |&(seat, member): &(_, &'a Self)| {
                let dealing = Dealing::deal(&ceremony.context, seat, &member.encryption, rng).to_bytes();
                let findings =
                    Findings { good_shares: seats.iter().map(|it| it.0).collect(), ..Findings::default() };
                let statement = match ceremony.phase {
                    Phase::Dealing { .. } => Statement::Dealing { ceremony: id, dealing },
                    _ => Statement::Verdict { ceremony: id, findings, complaints: Vec::new() },
                };
                (member, statement)
            };
            return seats.iter().map(say).collect();
        };
        let (observation, message) =
            (Observation { tip: Height(0), fee_rate: Some(FeeRate::per_vb(1)) }, key.proving_message());
        let (secret, public): (Vec<_>, Vec<_>) = seats.iter().map(|_| signing::nonces(1, rng)).unzip();
        let mut session =
            Session::start(key, vec![message], seats.iter().map(|it| it.0).zip(public).collect()).unwrap();
        let mut statements = Vec::new();
        for (&(seat, member), nonces) in seats.iter().zip(secret) {
            let share =
                Share::derive(&ceremony.context, &ceremony.counted(), seat, &member.encryption).unwrap();
            let proof = share.prove(key, &observation.to_bytes(), rng);
            statements.push((member, Statement::ShareProof { ceremony: id, observation, proof }));
            let answer = signing::sign(&share, key, session.request(), &[message], nonces).unwrap();
            session.receive(seat, answer).unwrap();
        }
        statements.push((
            members[0],
            Statement::KeyProof { ceremony: id, signature: session.finish().unwrap()[0] },
        ));
        statements
    }
}
