//! A question is the root of a Merkle tree of challenges, so one signature answers them all.

use commonware_cryptography::{Hasher, Sha256};

use crate::{Hash, block::Challenge};

/// Enough for more askers than a replica has connections.
pub(crate) const MAX_PATH_HASHES: usize = 32;

/// The question, and each challenge's path to it. There must be a challenge.
pub(crate) fn pose(challenges: &[Challenge]) -> (Hash, Vec<Vec<Hash>>) {
    if let [only] = challenges {
        return (leaf(only), vec![Vec::new()]);
    }
    let (left, right) = challenges.split_at(challenges.len() / 2);
    let ((left, mut paths), (right, mut right_paths)) = (pose(left), pose(right));
    paths.iter_mut().for_each(|path| path.push(right));
    right_paths.iter_mut().for_each(|path| path.push(left));
    paths.append(&mut right_paths);
    (parent(left, right), paths)
}

/// Where this path leads. Nobody can have known that before the challenge was drawn.
pub(crate) fn follow(challenge: &Challenge, path: &[Hash]) -> Hash {
    path.iter().copied().fold(leaf(challenge), parent)
}

fn leaf(challenge: &Challenge) -> Hash {
    Sha256::hash(&[&[0], challenge]).0
}

/// The children are sorted, so a path needs no directions.
fn parent(one: Hash, other: Hash) -> Hash {
    Sha256::hash(&[&[1], &one.min(other), &one.max(other)]).0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_path_leads_to_the_question_from_its_own_challenge_only() {
        for count in 1..=33 {
            let challenges: Vec<_> = (0..count).map(|byte| [byte; 16]).collect();
            let (question, paths) = pose(&challenges);
            assert_eq!(paths.len(), challenges.len());
            for (challenge, path) in challenges.iter().zip(&paths) {
                assert_eq!(follow(challenge, path), question);
                assert_ne!(follow(&[99; 16], path), question);
                assert!(path.len() <= 6);
            }
        }
    }
}
