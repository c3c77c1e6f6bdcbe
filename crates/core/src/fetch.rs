//! Hints of the memory that the next update will read, for a driver of thousands of subscribers.

/// Asks the processor for memory without waiting for it.
///
/// Each `fetch_ahead(depth)` names what lies that many pointers deep, and reads only what lesser depths have named. It
/// changes nothing, so a hint that is wrong or missing costs only time.
pub trait Fetch {
    /// The depths that a [`Verifier`](crate::Verifier) has hints for.
    const DEPTHS: u8 = 4;

    /// Fetches these items.
    fn all<T>(items: &[T]);

    /// Fetches one value.
    #[inline]
    fn one<T>(value: &T) {
        Self::all(std::slice::from_ref(value));
    }
}
