//! What the replicas have said of one append. Among `f + 1` that agree, one is honest.

/// The entry is not welcome, and sending it again will not help.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the bulletin refused the entry: {reason}")]
pub struct Refused {
    /// As the replicas put it.
    pub reason: String,
}

pub(super) type Outcome = Result<u64, Refused>;

/// One replica's latest word.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) enum Word {
    Silent,
    Later,
    Never(String),
    Final(u64),
}

pub(super) struct Tally {
    words: Vec<Word>,
    max_faulty: usize,
}

impl Tally {
    pub fn new(replicas: usize, max_faulty: usize) -> Self {
        Self { words: vec![Word::Silent; replicas], max_faulty }
    }

    pub fn heard(&mut self, replica: usize, word: Word) -> Option<Outcome> {
        self.words[replica] = word;
        match &self.words[replica] {
            word @ Word::Final(height) if self.vouched(|other| other == word) => Some(Ok(*height)),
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
        self.vouched(|word| matches!(word, Word::Final(_)))
    }

    /// Whether to send to this replica again. If so, its last word is forgotten.
    pub fn ask_again(&mut self, replica: usize, overdue: bool) -> bool {
        let again = match self.words[replica] {
            Word::Later => true,
            Word::Silent | Word::Never(_) => overdue,
            Word::Final(_) => false,
        };
        if again {
            self.words[replica] = Word::Silent;
        }
        again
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
