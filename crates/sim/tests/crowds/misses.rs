//! Runs that are known to miss their limits. The list must be exact, so it can hide no other failure.

const KNOWN: &str = include_str!("known-misses.txt");

/// What is wrong, if `run` has not ended as the list says. A listed run must fail with a message that starts with the
/// listed word, so a broken promise or a crash is never excused.
pub fn complaint(run: &str, failure: Option<&str>) -> Option<String> {
    let first_word =
        |text: &str| text.chars().take_while(|letter| letter.is_alphabetic()).collect::<String>();
    match (KNOWN.lines().find_map(|line| line.strip_prefix(run)), failure) {
        (None, None) => None,
        (Some(known), Some(failure)) if first_word(known) == first_word(failure) => None,
        (_, Some(failure)) => Some(format!("FAILED {run}{failure}")),
        (Some(_), None) => Some(format!("MENDED {run}take it out of known-misses.txt")),
    }
}
