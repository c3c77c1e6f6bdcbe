//! Any text as the value of a label.

use std::fmt::{self, Write};

use prometheus_client::encoding::{EncodeLabelValue, LabelValueEncoder};

/// Escapes what would end a label or its line. The metrics library writes a plain string as it is.
#[derive(Clone, Copy, Debug)]
pub struct LabelText<'a>(pub &'a str);

impl EncodeLabelValue for LabelText<'_> {
    fn encode(&self, encoder: &mut LabelValueEncoder<'_>) -> fmt::Result {
        self.0.chars().try_for_each(|character| match character {
            '"' | '\\' => write!(encoder, "\\{character}"),
            '\n' => encoder.write_str("\\n"),
            _ => encoder.write_char(character),
        })
    }
}

#[cfg(test)]
mod tests {
    use crate::{Pages, Registry, gauges};

    #[test]
    fn a_label_cannot_start_another_label_or_line() {
        let mut registry = Registry::default();
        gauges(&mut registry, "size", "A size", "name", || vec![("a\\\",b=\"\nc".into(), 1.0)]);
        let page = Pages::new(registry, || Ok(())).get("/metrics").into_body();
        assert!(page.contains(r#"size{name="a\\\",b=\"\nc"} 1"#), "{page}");
    }
}
