# Making shared pieces before they are asked for

**Problem.** The live threads' own code took a quarter of a relay that served 18,000 subscribers of `audience.toml`, although [steps and updates were shared](cohorts.md).
