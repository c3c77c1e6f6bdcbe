//! What is wrong with a relay's disk or certificate, or soon will be.

use std::time::{Duration, SystemTime};

use tickproof_forest::{PAGE_EPOCHS, View};

use crate::Config;
use crate::certificate::Validity;
use crate::disk::EpochBytes;

/// A disk is full with less room than two pages and this, which is for a checkpoint.
const SPARE_BYTES: u64 = 1 << 20;
/// The longest notice of a certificate's end. A short-lived one gets a sixth of its life, as it is renewed at a third.
const CERTIFICATE_NOTICE: Duration = Duration::from_secs(14 * 24 * 3600);

/// A relay's state at one moment.
#[derive(Clone, Default, PartialEq)]
pub(crate) struct Health {
    /// What keeps it from serving.
    pub faults: Vec<String>,
    /// What will, unless somebody acts.
    pub warnings: Vec<String>,
    pub disk_is_full: bool,
}

impl Health {
    pub fn check(config: &Config, view: Option<&View>) -> Self {
        let mut health = Self::default();
        for (depth, validity) in config.certificate.iter().flat_map(|it| it.validities()).enumerate() {
            health.judge_certificate(depth, validity, SystemTime::now());
        }
        match (free_bytes(config), view) {
            (Err(error), _) => health.faults.push(format!("its folder cannot be used: {error}")),
            (Ok(free), Some(view)) => health.judge_disk(free, config, view),
            (Ok(_), None) => {}
        }
        health
    }

    /// Judges the certificate that is `depth` issuers above the relay's own.
    fn judge_certificate(
        &mut self,
        depth: usize,
        Validity { from, until, is_needed }: Validity,
        now: SystemTime,
    ) {
        let notice = CERTIFICATE_NOTICE.min(until.duration_since(from).unwrap_or_default() / 6);
        let which =
            if depth == 0 { "its TLS certificate" } else { "an intermediate certificate of its TLS chain" };
        let lapsed = if is_needed { &mut self.faults } else { &mut self.warnings };
        match until.duration_since(now) {
            Err(_) => lapsed.push(format!("{which} has expired")),
            Ok(_) if now < from => lapsed.push(format!("{which} is not valid yet")),
            Ok(left) if left < notice => {
                let hours = left.as_secs().div_ceil(3600);
                self.warnings.push(format!("{which} expires within {hours} h"));
            }
            Ok(_) => {}
        }
    }

    fn judge_disk(&mut self, free: u64, config: &Config, view: &View) {
        let (epoch_bytes, kept) = (EpochBytes::of(view), config.retention());
        let advice = view.archive().room_advice();
        self.disk_is_full = free < SPARE_BYTES + 2 * epoch_bytes.history(PAGE_EPOCHS, kept) as u64;
        if self.disk_is_full {
            self.faults.push(format!("its disk is full: {advice}"));
        } else if let Some(error) = view.archive().write_failure() {
            self.faults.push(format!("it cannot store history: {error}"));
        } else {
            self.warnings.extend(view.archive().room_warning());
        }
    }
}

/// The room on the disk, which is none once it can take no more files.
pub(crate) fn free_bytes(config: &Config) -> std::io::Result<u64> {
    let disk = rustix::fs::statvfs(&config.dir)?;
    Ok(if disk.f_files > 0 && disk.f_favail == 0 { 0 } else { disk.f_bavail * disk.f_frsize })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_certificate_is_warned_of_only_once_its_renewal_is_overdue() {
        let day = |days: f64| SystemTime::UNIX_EPOCH + Duration::from_secs_f64(days * 86_400.0);
        let judge = |life: f64, age: f64| {
            let mut health = Health::default();
            health.judge_certificate(
                0,
                Validity { from: day(1.0), until: day(1.0 + life), is_needed: true },
                day(1.0 + age),
            );
            (health.warnings.len(), health.faults.len())
        };
        assert_eq!([-0.5, 70.0, 80.0, 91.0].map(|age| judge(90.0, age)), [(0, 1), (0, 0), (1, 0), (0, 1)]);
        assert_eq!([4.5, 5.5].map(|age| judge(6.0, age)), [(0, 0), (1, 0)]);
    }
}
