//! Plays every role of a ceremony and of a signing session.

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;
use secp256k1::schnorr;
use serde::Serialize;
use serde::de::DeserializeOwned;
use threshold::keygen::{Complaint, Context, Dealing, DealingError, GroupKey, Share};
use threshold::signing::{self, Answer, Message, SecretNonce, Session};
use threshold::{MemberIndex, Secret};

/// The members of a ceremony that has not started.
pub struct Ceremony {
    pub context: Context,
    pub secrets: Vec<Secret>,
    pub rng: ChaCha20Rng,
}

impl Ceremony {
    pub fn new(threshold: u16, members: u16, seed: u64) -> Self {
        let mut rng = ChaCha20Rng::seed_from_u64(seed);
        let secrets: Vec<_> = (0..members).map(|_| Secret::generate(&mut rng)).collect();
        let encryption_keys = secrets.iter().map(Secret::public).collect();
        let context =
            Context { federation: rng.r#gen(), ceremony: 7, threshold, encryption_keys, reshares: None };
        Self { context, secrets, rng }
    }

    /// Honest dealings, as a reader of the log gets them.
    pub fn deal(&mut self, dealers: &[MemberIndex]) -> Vec<Dealing> {
        let deal = |&dealer: &MemberIndex| {
            let secret = &self.secrets[usize::from(dealer)];
            let bytes = Dealing::deal(&self.context, dealer, secret, &mut self.rng).to_bytes();
            Dealing::check(&bytes, &self.context, dealer).expect("an honest dealing")
        };
        dealers.iter().map(deal).collect()
    }

    pub fn check(&self, bytes: &[u8], dealer: MemberIndex) -> Result<Dealing, DealingError> {
        Dealing::check(bytes, &self.context, dealer)
    }

    #[allow(clippy::result_large_err)]
    pub fn inspect(&mut self, dealing: &Dealing, me: MemberIndex) -> Result<(), Complaint> {
        dealing.inspect(&self.context, me, &self.secrets[usize::from(me)], &mut self.rng)
    }

    /// The key that `dealings` give, with the shares of `signers`.
    pub fn conclude(&self, dealings: &[Dealing], signers: &[MemberIndex]) -> Signers {
        let dealings: Vec<_> = dealings.iter().collect();
        let share = |&me: &MemberIndex| {
            Share::derive(&self.context, &dealings, me, &self.secrets[usize::from(me)]).expect("a good share")
        };
        Signers {
            key: GroupKey::derive(&self.context, &dealings).expect("enough dealings"),
            shares: signers.iter().map(share).collect(),
            rng: self.rng.clone(),
        }
    }
}

/// Members that sign together.
pub struct Signers {
    pub key: GroupKey,
    pub shares: Vec<Share>,
    pub rng: ChaCha20Rng,
}

impl Signers {
    pub fn start(&mut self, messages: &[impl Into<Message> + Copy]) -> (Session, Vec<Vec<SecretNonce>>) {
        let (secret, public) = (self.shares.iter())
            .map(|share| {
                let (secret, public) = signing::nonces(messages.len(), &mut self.rng);
                (secret, (share.member(), through_the_wire(&public)))
            })
            .unzip();
        (Session::start(&self.key, messages.to_vec(), public).expect("a sound signer set"), secret)
    }

    /// Runs a whole session, in which `change` may replace answers.
    pub fn sign_with(
        &mut self,
        messages: &[impl Into<Message> + Copy],
        change: impl Fn(MemberIndex, Answer) -> Answer,
    ) -> Result<Vec<schnorr::Signature>, signing::Error> {
        let (mut session, nonces) = self.start(messages);
        let request = through_the_wire(session.request());
        for (share, nonces) in self.shares.iter().zip(nonces) {
            let answer = signing::sign(share, &self.key, &request, messages, nonces)?;
            session.receive(share.member(), through_the_wire(&change(share.member(), answer)))?;
        }
        session.finish()
    }

    /// Signs honestly, and has libsecp256k1 check each signature.
    pub fn assert_signs(&mut self, messages: &[[u8; 32]]) {
        let signatures = self.sign_with(messages, |_, answer| answer).expect("honest signers");
        assert_eq!(signatures.len(), messages.len());
        for (signature, message) in signatures.iter().zip(messages) {
            let message = secp256k1::Message::from_digest(*message);
            signature.verify(&message, &self.key.output_key()).expect("a valid signature");
        }
    }
}

pub fn members(indices: impl IntoIterator<Item = u16>) -> Vec<MemberIndex> {
    indices.into_iter().map(MemberIndex).collect()
}

pub fn through_the_wire<T: Serialize + DeserializeOwned>(value: &T) -> T {
    postcard::from_bytes(&postcard::to_stdvec(value).expect("encodes")).expect("decodes")
}
