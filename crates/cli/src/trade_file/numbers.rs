//! Numbers as spreadsheets write them: decimal commas, grouped digits and exponents.
//!
//! `1,500` may be one and a half or fifteen hundred. It is read only once the user or another number in the
//! file has shown what that mark is for.

use std::borrow::Cow;

/// Exponents beyond this give no price or quantity, and would only make long strings.
const MAX_EXPONENT: u32 = 40;

const APOSTROPHES: [char; 2] = ['\'', '’'];

/// What separates a number's whole part from its fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Mark {
    /// 1,234.5
    Point,
    /// 1.234,5
    Comma,
}

impl Mark {
    fn char(self) -> char {
        if self == Self::Point { '.' } else { ',' }
    }

    fn other(self) -> Self {
        if self == Self::Point { Self::Comma } else { Self::Point }
    }

    pub fn name(self) -> &'static str {
        if self == Self::Point { "point" } else { "comma" }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Problem {
    NoNumber,
    /// It has two readings, and nothing so far picks one.
    Ambiguous,
    /// It is a number only if the decimal mark is not this one, which the file has.
    OtherMark(Mark),
}

/// What is known about how one file writes numbers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Notation {
    decimal: Option<Mark>,
    /// Whether the other mark is known to group digits, and is no second decimal mark.
    groups: bool,
    /// Whether apostrophes are known to group digits.
    has_apostrophes: bool,
}

impl Notation {
    /// The user's word, which settles every number.
    pub fn told(decimal: Mark) -> Self {
        Self { decimal: Some(decimal), groups: true, has_apostrophes: true }
    }

    /// Whether `text` may be a bond's price, as `110'165` is 110 and 16.5/32, or its option's in 64ths, with nothing so far
    /// to the contrary.
    pub fn may_be_in_32nds(&self, text: &str) -> bool {
        !self.has_apostrophes
            && text.trim_start_matches(['-', '−', '+']).split_once(APOSTROPHES).is_some_and(
                |(whole, ticks)| all_digits(whole) && all_digits(ticks) && ticks.len() == 3 && ticks < "64",
            )
    }

    /// Writes `text` as plain digits with an optional sign and point, and learns from it.
    ///
    /// `standard` says that the file is comma-separated, where `1.500` has its standard meaning unless the
    /// file has shown otherwise, and where a plain decimal point shows that commas group digits.
    pub fn read<'a>(
        &mut self,
        text: &'a str,
        standard: bool,
        out: &'a mut String,
    ) -> Result<&'a str, Problem> {
        let has_points = self.decimal == Some(Mark::Point) && (self.groups || !standard);
        if is_plain(text) && (has_points || all_digits(text)) {
            return Ok(text);
        }
        let reading = match (Reading::of(text, Mark::Point), Reading::of(text, Mark::Comma)) {
            (None, None) => return Err(Problem::NoNumber),
            (Some(reading), Some(_)) if !text.contains(['.', ',']) => reading,
            (Some(point), Some(comma)) => {
                let (as_decimal, as_group) = if text.contains('.') { (point, comma) } else { (comma, point) };
                match self.decimal {
                    Some(mark) if mark == as_decimal.mark => as_decimal,
                    Some(_) if self.groups => as_group,
                    None if standard && as_decimal.mark == Mark::Point => {
                        self.decimal = Some(Mark::Point);
                        as_decimal
                    }
                    _ => return Err(Problem::Ambiguous),
                }
            }
            (Some(reading), None) | (None, Some(reading)) => {
                let known = *self.decimal.get_or_insert(reading.mark);
                if known != reading.mark {
                    return Err(Problem::OtherMark(known));
                }
                self.groups |=
                    reading.whole.contains(known.other().char()) || standard && known == Mark::Point;
                reading
            }
        };
        self.has_apostrophes |= text.contains(APOSTROPHES);
        reading.write(out);
        Ok(out)
    }
}

/// Plain `digits` that count units of 10<sup>−`scale`</sup>, as a decimal. `None` if they are no integer.
pub fn scaled(digits: &str, scale: Option<u8>) -> Option<Cow<'_, str>> {
    let Some(scale) = scale.map(usize::from) else { return Some(digits.into()) };
    let (sign, digits) = digits.split_at(usize::from(digits.starts_with('-')));
    let (whole, fraction) = digits.split_once('.').unwrap_or((digits, ""));
    let padded = format!("{whole:0>scale$}");
    let (before, after) = padded.split_at(padded.len() - scale);
    (!whole.is_empty() && fraction.bytes().all(|digit| digit == b'0'))
        .then(|| format!("{sign}{before}.{after}").into())
}

/// Whether `text` is a number under either decimal mark.
pub fn is_number(text: &str) -> bool {
    [Mark::Point, Mark::Comma].into_iter().any(|mark| Reading::of(text, mark).is_some())
}

/// A number's parts, given its decimal mark.
struct Reading<'a> {
    mark: Mark,
    negative: bool,
    /// Digits, perhaps in groups.
    whole: &'a str,
    fraction: &'a str,
    exponent: i32,
}

impl<'a> Reading<'a> {
    fn of(text: &'a str, mark: Mark) -> Option<Self> {
        let negative = text.starts_with(['-', '−']);
        let text = text.strip_prefix(['-', '−', '+']).unwrap_or(text);
        let (digits, exponent) = match text.split_once(['e', 'E']) {
            Some((digits, exponent)) => (digits, Some(exponent.parse::<i32>().ok()?)),
            None => (text, None),
        };
        let (whole, fraction) = digits.split_once(mark.char()).unwrap_or((digits, ""));
        let sound = whole.len() + fraction.len() > 0
            && all_digits(fraction)
            && (all_digits(whole) || exponent.is_none() && is_grouped(whole, mark));
        let exponent = exponent.unwrap_or(0);
        (sound && exponent.unsigned_abs() <= MAX_EXPONENT).then_some(Self {
            mark,
            negative,
            whole,
            fraction,
            exponent,
        })
    }

    fn write(&self, out: &mut String) {
        out.clear();
        out.extend(self.negative.then_some('-'));
        let zeros = |count: i32| std::iter::repeat_n('0', count.max(0) as usize);
        out.extend(zeros(-self.exponent).chain(self.whole.chars().filter(char::is_ascii_digit)));
        let point = out.len().saturating_add_signed(self.exponent as isize);
        out.extend(self.fraction.chars().chain(zeros(self.exponent)));
        out.insert(point, '.');
    }
}

/// Whether it has only digits and at most one point, like nearly every number.
fn is_plain(text: &str) -> bool {
    let mut others = text.bytes().filter(|byte| !byte.is_ascii_digit());
    matches!((others.next(), others.next()), (None | Some(b'.'), None))
}

fn all_digits(text: &str) -> bool {
    text.bytes().all(|byte| byte.is_ascii_digit())
}

/// Whether `whole` is in thousands, like `12,345`, `12 345` or `12'345`, or in lakhs, like `1,23,456`.
fn is_grouped(whole: &str, decimal: Mark) -> bool {
    let separators = [decimal.other().char(), ' ', '\u{a0}', '\u{202f}', APOSTROPHES[0], APOSTROPHES[1]];
    let Some(separator) = whole.chars().find(|c| separators.contains(c)) else { return false };
    let Some((front, last)) = whole.rsplit_once(separator) else { return false };
    let mut groups = front.split(separator);
    let first = groups.next().unwrap_or_default();
    let are_of =
        |size: usize| (1..=size).contains(&first.len()) && groups.clone().all(|group| group.len() == size);
    whole.split(separator).all(all_digits)
        && !first.starts_with('0')
        && last.len() == 3
        && (are_of(3) || separator == ',' && are_of(2))
}
