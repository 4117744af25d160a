//! Progress on standard error.

use std::time::Instant;

/// Prints each line of progress after the seconds since this call.
pub fn timed_progress() -> impl Fn(String) + Copy {
    let start = Instant::now();
    move |what| eprintln!("{:6.1} s  {what}", start.elapsed().as_secs_f64())
}
