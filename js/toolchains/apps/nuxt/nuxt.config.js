export default { devtools: false, telemetry: false };
