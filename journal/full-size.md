# The full size

## The question
With 64 chains of 50 GB on 512 machines of one core, does `tidewater.toml` meet its conditions at 40,000? If not, which stage makes the p99, and how much of that is the bare network's? What do the three failures cost there, and what is the highest rate?

The [rehearsal](capped-rehearsal.md) cannot say. Its state fitted in memory, its tries were shallow, and 64 chain nodes shared each machine's links. The state needs 6.4 TB of disk, and a machine has 32 GiB, so no smaller cluster holds it.
