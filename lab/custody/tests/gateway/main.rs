//! The HTTP API of real gateways, in front of a real federation.

mod addresses;
mod alarms;
mod answers;
mod bank;
mod bookmark;
mod books;
mod cursors;
mod dust;
mod evidence;
mod history;
mod idle;
mod liars;
mod liquidity;
mod outage;
mod overload;
mod policies;
mod prices;
mod proofs;
mod pruning;
mod reads;
mod reorganisation;
mod reserves;
mod rot;
mod transfers;
mod truthful;
