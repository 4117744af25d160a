//! What the replicas have said of one append. Among `f + 1` that agree, one is honest.

/// The entry is not welcome, and sending it again will not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bulletin refused the entry: {reason}")]
pub struct Refused {
    /// As the replicas put it.
    pub reason: String,
}

pub(super) type Outcome = Result<u64, Refused>;

/// Where an append stands at one replica.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Word {
    /// Something is to be sent there.
    Due(Errand),
    /// It has the entry, or that is on its way.
    Owed,
    /// An enquiry is on its way.
    Asked,
    /// It has no room for the entry, or lacks it. Only a pause leads on from here, so no liar can order copies at will.
    Later,
    Never(String),
    Final(u64),
}

/// What a writer can send about an append.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Errand {
    Send,
    Enquire,
}

pub(super) struct Tally {
    words: Vec<Word>,
    /// The last height that each replica has named. It still counts while that replica is asked again.
    heights: Vec<Option<u64>>,
    max_faulty: usize,
}

impl Tally {
    pub fn new(replicas: usize, max_faulty: usize) -> Self {
        Self { words: vec![Word::Due(Errand::Send); replicas], heights: vec![None; replicas], max_faulty }
    }

    pub fn heard(&mut self, replica: usize, word: Word) -> Option<Outcome> {
        // An answer to an enquiry can be overtaken by the append's own.
        if word == Word::Owed && self.words[replica] != Word::Asked {
            return None;
        }
        self.words[replica] = word;
        match &self.words[replica] {
            &Word::Final(height) => {
                self.heights[replica] = Some(height);
                let witnesses = self.heights.iter().filter(|named| **named == Some(height));
                (witnesses.count() > self.max_faulty).then_some(Ok(height))
            }
            // The reason too must be one that an honest replica gave.
            word @ Word::Never(reason) if self.vouched(|other| other == word) => {
                Some(Err(Refused { reason: reason.clone() }))
            }
            Word::Never(_) if self.count(|other| matches!(other, Word::Never(_))) > 2 * self.max_faulty => {
                Some(Err(Refused { reason: "the replicas give different reasons".to_owned() }))
            }
            _ => None,
        }
    }

    /// The entry is final, but no height has enough witnesses. A restart can order an append twice,
    /// and leave replicas remembering different copies.
    pub fn is_disputed(&self) -> bool {
        self.heights.iter().flatten().count() > self.max_faulty
    }

    /// Whether there is an errand for this replica, now that a pause has passed.
    pub fn follow_up(&mut self, replica: usize, is_overdue: bool) -> bool {
        let word = &mut self.words[replica];
        *word = Word::Due(match *word {
            Word::Later => Errand::Send,
            // One that took the entry for a late copy may be the only leader, while the others wait for a new one.
            Word::Owed | Word::Asked | Word::Never(_) | Word::Final(_) if is_overdue => Errand::Enquire,
            Word::Due(errand) if is_overdue => errand,
            _ => return false,
        });
        true
    }

    /// What went over the old connection may or may not have arrived.
    pub fn reconnected(&mut self, replica: usize) {
        if matches!(self.words[replica], Word::Owed | Word::Asked) {
            self.words[replica] = Word::Due(Errand::Enquire);
        }
    }

    /// The errand for this replica, which the caller must now run.
    pub fn take_errand(&mut self, replica: usize) -> Option<Errand> {
        let Word::Due(errand) = self.words[replica] else { return None };
        self.words[replica] = match errand {
            Errand::Send => Word::Owed,
            Errand::Enquire => Word::Asked,
        };
        Some(errand)
    }

    fn vouched(&self, says: impl Fn(&Word) -> bool) -> bool {
        self.count(says) > self.max_faulty
    }

    fn count(&self, says: impl Fn(&Word) -> bool) -> usize {
        self.words.iter().filter(|word| says(word)).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_liar_decides_nothing_however_often_it_speaks() {
        let mut tally = Tally::new(4, 1);
        for word in [Word::Final(7), Word::Final(7), Word::Never("no".into()), Word::Never("no".into())] {
            assert_eq!(tally.heard(0, word), None);
        }
    }

    #[test]
    fn an_entry_is_sent_again_only_to_a_replica_that_lacks_it_and_only_after_a_pause() {
        let mut tally = Tally::new(4, 1);
        assert_eq!([(); 2].map(|()| tally.take_errand(0)), [Some(Errand::Send), None]);
        assert!(!tally.follow_up(0, false));

        assert!(tally.follow_up(0, true));
        assert_eq!(tally.take_errand(0), Some(Errand::Enquire));
        tally.reconnected(0);
        assert_eq!(tally.take_errand(0), Some(Errand::Enquire));
        tally.heard(0, Word::Later);
        tally.reconnected(0);
        assert_eq!(tally.take_errand(0), None);
        assert!(tally.follow_up(0, false));
        assert_eq!(tally.take_errand(0), Some(Errand::Send));
    }

    #[test]
    fn a_replica_that_alone_calls_an_entry_final_is_asked_again_and_its_word_still_counts() {
        let mut tally = Tally::new(4, 1);
        assert_eq!(tally.heard(0, Word::Final(7)), None);
        assert!(!tally.follow_up(0, false) && tally.follow_up(0, true));
        assert_eq!(tally.take_errand(0), Some(Errand::Enquire));
        assert_eq!(tally.heard(1, Word::Final(7)), Some(Ok(7)));
    }

    #[test]
    fn a_liar_cannot_choose_the_height_or_the_reason() {
        let mut tally = Tally::new(4, 1);
        assert_eq!(tally.heard(1, Word::Final(9)), None);
        assert_eq!(tally.heard(0, Word::Final(7)), None);
        assert!(tally.is_disputed());
        assert_eq!(tally.heard(2, Word::Final(9)), Some(Ok(9)));

        let mut tally = Tally::new(4, 1);
        assert_eq!(tally.heard(1, Word::Never("unsigned".into())), None);
        assert_eq!(tally.heard(0, Word::Never("a lie".into())), None);
        assert_eq!(
            tally.heard(2, Word::Never("unsigned".into())),
            Some(Err(Refused { reason: "unsigned".into() }))
        );
    }
}
