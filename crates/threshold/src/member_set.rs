//! Sets of members, small enough to copy and to put on the log.

use serde::{Deserialize, Serialize};

use crate::{MAX_MEMBERS, MemberIndex};

/// Some members of one committee. Member `i` is in it if bit `i` is set, counting from the lowest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct MemberSet(pub(crate) u128);

const _: () = assert!(MAX_MEMBERS <= u128::BITS as usize);

impl MemberSet {
    /// All the members of a committee of this size.
    pub fn first(count: usize) -> Self {
        Self(if count < MAX_MEMBERS { (1 << count) - 1 } else { u128::MAX })
    }

    /// Those of its members that are not in `other`.
    pub fn without(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }

    /// Whether this member is in it.
    pub fn contains(self, member: MemberIndex) -> bool {
        self.0.checked_shr(member.0.into()).is_some_and(|rest| rest & 1 == 1)
    }

    /// Whether all of `other` is in it.
    pub fn includes(self, other: Self) -> bool {
        other.0 & !self.0 == 0
    }

    /// How many are in it.
    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    /// Whether nobody is in it.
    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Its members, in ascending order.
    pub fn iter(self) -> impl Iterator<Item = MemberIndex> {
        (0..MAX_MEMBERS as u16).map(MemberIndex).filter(move |member| self.contains(*member))
    }

    /// Adds a member, whose index must be below [`MAX_MEMBERS`].
    pub fn insert(&mut self, member: MemberIndex) {
        assert!(usize::from(member) < MAX_MEMBERS, "no committee has such a member");
        self.0 |= 1 << member.0;
    }

    /// Adds all of `other`.
    pub fn insert_all(&mut self, other: Self) {
        self.0 |= other.0;
    }
}

impl FromIterator<MemberIndex> for MemberSet {
    fn from_iter<I: IntoIterator<Item = MemberIndex>>(members: I) -> Self {
        let mut set = Self::default();
        members.into_iter().for_each(|member| set.insert(member));
        set
    }
}
