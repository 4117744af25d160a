//! What holds for every honest committee.

use crate::committee::{Ceremony, members};

#[test]
fn any_threshold_of_members_signs() {
    for seed in 0..16 {
        let mut ceremony = Ceremony::new(3, 5, seed);
        let dealings = ceremony.deal(&members(0..4));
        ceremony.conclude(&dealings, &members([4, 0, 2])).assert_signs(&[[1; 32], [2; 32]]);
    }
}
