import { createElement, StrictMode } from "react";
import { createRoot } from "react-dom/client";
import { mount } from "svelte";
import { createApp } from "vue";

import ForReact from "./Prices.jsx";
import ForSvelte from "./Prices.svelte";
import ForVue from "./Prices.vue";

createRoot(document.getElementById("react")).render(createElement(StrictMode, null, createElement(ForReact)));
createApp(ForVue).mount("#vue");
mount(ForSvelte, { target: document.getElementById("svelte") });
