//! A committee of one, which is enough to found a federation and to hand it over.

use std::sync::Arc;

use federation::{
    Card, Committee, FeeRate, Height, MemberIndex, Statement,
    ceremony::{Ceremony, Findings, Phase},
    settlement::Observation,
};
use rand::thread_rng;
use threshold::{
    Secret,
    keygen::{Dealing, Share},
    signing::{self, Session},
};

const SEAT: MemberIndex = MemberIndex(0);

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

    /// What ends the ceremony's current phase.
    pub fn statements(&self, ceremony: &Ceremony) -> Vec<Statement> {
        let (id, rng) = (ceremony.id, &mut thread_rng());
        let Phase::Proving { key, .. } = &ceremony.phase else {
            let dealing = Dealing::deal(&ceremony.context, SEAT, &self.encryption, rng).to_bytes();
            let findings = Findings { good_shares: [SEAT].into_iter().collect(), ..Findings::default() };
            return vec![match ceremony.phase {
                Phase::Dealing { .. } => Statement::Dealing { ceremony: id, dealing },
                _ => Statement::Verdict { ceremony: id, findings, complaints: Vec::new() },
            }];
        };
        let share = Share::derive(&ceremony.context, &ceremony.counted(), SEAT, &self.encryption).unwrap();
        let observation = Observation { tip: Height(0), fee_rate: FeeRate(1) };
        let proof = share.prove(key, &observation.to_bytes(), rng);
        let ((secret, public), message) = (signing::nonces(1, rng), key.proving_message());
        let mut session = Session::start(key, vec![message], vec![(SEAT, public)]).unwrap();
        let answer = signing::sign(&share, key, session.request(), &[message], secret).unwrap();
        session.receive(SEAT, answer).unwrap();
        vec![
            Statement::ShareProof { ceremony: id, observation, proof },
            Statement::KeyProof { ceremony: id, signature: session.finish().unwrap()[0] },
        ]
    }
}
