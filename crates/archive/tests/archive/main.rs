mod mock;
mod pairs;
mod s3_faults;
mod support;
