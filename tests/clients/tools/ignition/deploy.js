// `hardhat ignition deploy ignition/modules/Crossing.js`, without the command line's look-ups of news and versions.

require("hardhat").run({ scope: "ignition", task: "deploy" }, { modulePath: "ignition/modules/Crossing.js" });
