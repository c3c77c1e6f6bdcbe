//! Splits a query's text into tokens.

use std::ops::Range;

/// What kind of text a token is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Class {
    /// A keyword, name, number or duration. The parser knows which it expects, and so can say what is wrong.
    Word,
    /// Text in single quotes, where two quotes stand for one.
    Quoted,
    /// A quote that is never closed, with all that follows it.
    Unclosed,
    /// A comparison or any other single character.
    Sign,
    /// The end of the query.
    End,
}

/// One token, with its quotes if it has any.
#[derive(Clone, Copy, Debug)]
pub(super) struct Token<'a> {
    pub class: Class,
    pub text: &'a str,
    pub start: usize,
}

impl<'a> Token<'a> {
    /// The first token of `query` from the byte `from` on.
    pub fn after(query: &'a str, from: usize) -> Self {
        let rest = query[from..].trim_start();
        let in_word = |c: char| c.is_alphanumeric() || "_.+-".contains(c);
        let run = |within: &dyn Fn(char) -> bool| rest.find(|c| !within(c)).unwrap_or(rest.len());
        let (class, length) = match rest.chars().next() {
            None => (Class::End, 0),
            Some('\'') => quoted_length(rest).map_or((Class::Unclosed, rest.len()), |n| (Class::Quoted, n)),
            Some('<' | '>' | '=' | '!') => (Class::Sign, run(&|c| "<>=!".contains(c))),
            Some(first) if in_word(first) => (Class::Word, run(&in_word)),
            Some(other) => (Class::Sign, other.len_utf8()),
        };
        Self { class, text: &rest[..length], start: query.len() - rest.len() }
    }

    /// Its first part in an expression, where `+` and `-` are no part of a word.
    pub fn before_sign(self) -> Self {
        match self.text.find(['+', '-']).filter(|_| self.class == Class::Word) {
            Some(0) => Self { class: Class::Sign, text: &self.text[..1], ..self },
            Some(length) => Self { text: &self.text[..length], ..self },
            None => self,
        }
    }

    /// Its bytes in the query.
    pub fn place(&self) -> Range<usize> {
        self.start..self.start + self.text.len()
    }

    /// Whether it is this keyword or sign, in any letter case.
    pub fn is(&self, text: &str) -> bool {
        self.text.eq_ignore_ascii_case(text)
    }

    /// What stands between the quotes, if it is quoted.
    pub fn unquoted(&self) -> Option<String> {
        (self.class == Class::Quoted).then(|| self.text[1..self.text.len() - 1].replace("''", "'"))
    }
}

/// The length of the quoted text that opens `text`, with both quotes.
fn quoted_length(text: &str) -> Option<usize> {
    let mut length = 0;
    while text[length..].starts_with('\'') {
        length += text[length + 1..].find('\'')? + 2;
    }
    Some(length)
}

/// The byte at which a keyword first stands in `query`, or else its length.
pub(super) fn find(query: &str, keyword: &str) -> usize {
    let mut token = Token::after(query, 0);
    while token.class != Class::End && !token.is(keyword) {
        token = Token::after(query, token.place().end);
    }
    token.start
}
