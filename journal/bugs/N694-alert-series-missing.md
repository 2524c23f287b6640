# N694: a fresh gateway lacked the series of `FlotillaSendsFail`

- **Found by:** a model that restored the check of labels in `a_fresh_cluster_has_every_series_that_alerts_name_and_every_metric_has_help`, which then failed.
- **Cause:** each reason's series began with its first failure, which `rate` cannot see.
- **Fix:** they start at zero.
- **Cost:** none.
