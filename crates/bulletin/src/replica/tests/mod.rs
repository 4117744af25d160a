//! Real replicas in seeded virtual time, on the engine's deterministic runtime. A seed replays exactly.

mod chaos;
mod clock;
mod disk;
mod figures;
mod leaders;
mod liars;
mod lies;
mod net;
mod world;
